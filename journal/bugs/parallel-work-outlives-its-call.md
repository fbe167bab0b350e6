# Parallel work outlived the call that started it

**Found by** CI, where `DeletionRacesTest.aDeletionThatFailsKeepsOnlyItsOwnFileLocked` failed once after many passes.

**How it showed.** One file of a purge could not be deleted, and a commit of another file of the same batch got 503.

**Cause.** `Parallel.map` threw as soon as one worker failed, while the others were still in their calls. The deleter rightly took
their deletions for ones in doubt, and left up to 63 healthy files marked for 30 minutes. The same work also ran on after its request
had given its memory back.

**Fix.** `map` waits for every worker before it throws.

**Test.** `ParallelTest` holds the other workers, and failed without the fix.

**Cost.** A refusal waits for the storage calls that were already on their way.
