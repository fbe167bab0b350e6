# Guessing a standard commit's manifests

**Problem.** A standard commit names only its manifest list. The node read the list, then the manifests that it names, and then checked the data files while it wrote the metadata
file. That is three waits for storage in a row, where the append endpoint has one. Two are needed, since only a manifest names the data files.

## Options

| Option | Verdict |
| --- | --- |
| List the directory beside the read of the list | Not built. A listing gives names and no bytes, so the wait stays |
| Have the client send the names | Stock clients cannot, and Waybill's own has the append endpoint |
| Guess the names from the list's | Chosen, and ported from 40147dd |

Iceberg's Java library and PyIceberg put one UUID in `snap-ID-N-UUID.avro` and in `UUID-m0.avro`, `UUID-m1.avro` and so on. The summary's `manifests-created` says how many to
read, up to four; without it, one. An append that merges lists `m1` and not `m0`. A retry that has merged again has higher numbers, and then the guess is wrong and costs a GET.

## Why a guess changes no answer

| Danger | Rule |
| --- | --- |
| It reads another table's file | Only a list directly in the table's own directory for metadata has guesses, and they are its siblings. 40147dd guessed beside any list. A new table has none, since its directory is not settled yet |
| It fails, or finds nothing | That is forgotten, and the file is read in the usual way. So a missing manifest costs two GETs |
| Its bytes go stale | They are read after the request arrived, used only by that request, and dropped when its first preparation ends |
| It takes memory | It has room of its own, a thirty-second of the heap, and is skipped when that is full |
| It is wrong and slow | Nobody waits for it. It touches no rows, so it may outlive its request |

The first plan was to take the memory from the request's `Reservation`. But a denial there stands for the whole request, so a wrong guess could have turned a 200 into a 503.
`Reservation.apart` avoids that, but waits up to 5 s for room, and frees it while the bytes are still held.

The simulation's stock writer had names of its own, so its seeds passed without making a single guess. It now uses the library's names.

## Measured

`GuessedManifestsTest` serves neither the list nor a manifest until all have been asked for, for an append, a merging append and an overwrite by the real library. None of them makes an extra request.
[The page on hedging](hedging.md#measured) has the times of both changes, each by itself.
