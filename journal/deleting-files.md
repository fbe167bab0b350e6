# Deleting files a day late

A purge no longer reads its neighbours, as it does on this page. [It spares every shared directory](purging-unshared-directories.md).

## The problem

A purge waits 25 hours, so that retries and undrop still work. In that time the world moves. A nightly job that purges a
table and loads it again at the same place, with fixed file names, had its new table's live file deleted the next day.
The only guard was "no other table has this UUID". Listing the ways for a second table to name a file gave four: the same
location, a shared `write.data.path`, `add_files` from the dropped table's directory, and registering a copy of its
metadata under another UUID. The last also let expiry's garbage delete a copy's manifest lists.

## Options

| Option | Why not |
| --- | --- |
| Delete only files last written before the drop | `FileIO` gives no times, and it misses `add_files` of an old file |
| Skip the purge if any table overlaps | The nightly job would never free anything |
| Read every table's definition at each deletion | 30,000 to 300,000 rows parsed for each sweep that has garbage. Estimated, not built |
| An index of every file | A row for each file, for ever |
| An index of directories, then read what the neighbours name | Chosen |

A table is entered under its own directories when it is defined, and under a file's directory only if the file is outside
them. So a usual commit pays a prefix test for each file, and writes nothing. A purge finds its neighbours in the index,
puts what they name in a Bloom filter (fixed memory; its errors spare files), and asks again every 500 files.

The catalog's own files have unique names and a commit may not borrow them, so only registering can share them. Garbage
therefore needs only the index, and reads no manifests.

## What is left

- A directory that over 100 tables share is not purged at all, since that would read all of their manifests.
- A commit that checks a file in the same moment in which a purge deletes it can still name a missing file. It needs
  the same path to be written again, or added by hand, just as the purge runs. Closing that needs a fence in every commit.
- Where an encrypted table has files outside its own directories is unknown.

## Tables that arrive with files

The first index knew a table of the first release by its own directories, and a registered one also by its heads' files.
A second reader made it delete a needed file in five ways (`SharedFilesTest`): a file that an old table had taken with
`add_files`; one that only a registered table's older snapshot had; a copy's expiry, which dropped its original's
manifest; a copy's manifest in an earlier metadata directory; and garbage that outlived its table, which was then taken for
the copy's, since both have one UUID. The wrong guess was that only the original's expiry could hurt, and only the copy.

| Option | Why not |
| --- | --- |
| Read everything while registering | It would outlast the request, and does nothing for old tables |
| Make such tables neighbours of every purge | After an upgrade that is all tables, at each purge |
| Mark them, and read each once before the next deletion | Chosen |

That reading skips a snapshot whose child is an append, so a table that only appends costs two lists and their
manifests. A cluster that never deletes never pays. The price is that one table which storage refuses holds up all deletions.

## Undrop

It read the list of drops without a condition, so a lagging node answered 404 after an acknowledged drop. It now requires
that no later drop exists. Spark purges by dropping and then deleting files itself, so undrop also looks for the metadata
file, the refs' lists and manifests, and one data file of each manifest. Checking every data file would outlast the request.
