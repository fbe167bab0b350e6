# A managed table deleted files that were not its own

- **Found by** reading, by a model. The manual admitted it, and a test required it.
- **Showed:** on default settings a managed table deleted another catalog's files that lay in its directories, and the files of a job that committed after seven days.
- **Cause:** the search for orphans lists storage, and a listing shows neither whose a file is nor whether its job has given up. Each earlier fix added a guess about names.
- **Fix:** without `waybill.managed.orphan-age-ms` there is no search. A managed table then deletes only files that a request to it named, or that the catalog wrote for it.
  By setting the age, an owner declares both things that a listing cannot show.
- **Test:** the two `byDefault` cases of `OrphanFilesTest`, which failed before. Its other cases now set the age.
- **Cost:** the files of failed jobs and refused commits stay until an owner sets the age. Not measured.
