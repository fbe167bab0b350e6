# One table's orphan-file clean-up deleted its neighbours' live files

- **Found by** a tester, a model, from reports about other catalogs.
- **Showed:** the catalog accepted a second table at the first one's location, and a third inside it. Trino's `remove_orphan_files` on the first then broke both, and they still loaded with 200.
- **Cause:** locations were checked only for confined principals.
- **Fix:** `Overlaps` refuses any change that brings such an overlap, unless an admin allows it. [The rule and the options](../overlapping-locations.md).
- **Test:** `OverlappingLocationsTest`, of whose 16 cases the 11 refusals failed before. Tests of shared directories now set the property that allows them.
- **Cost:** a create, register or move reads the index once for each level of its directories, and adds as many conditions. Not measured. An import of overlapping tables needs the property.
