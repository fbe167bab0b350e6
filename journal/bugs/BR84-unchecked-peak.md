# BR84: no full run has checked a secured, managed cluster at the peak

**Open,** rank 2.

**Found by** a model, reviewing the tests, journal and manual of 60f72f1d.

**How it showed.** [One such run](../peak-through-a-death.md) reported 7,278 broken promises. The generator was then changed to ignore the window's placeholder, and the run was repeated only at 0.015 of the peak.
A model's own checker later found nothing wrong in 204,512 commits of that set-up, but at 4 to 7% of the peak.

**Cause.** The reports that were examined came from the generator. A real fault among the others would not have been seen.

**Suggested fix, not tried.** Repeat the whole run, and give its record to both checkers.

**Test.** None. It is a missing measurement, which needs a machine to itself.
