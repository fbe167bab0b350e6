# A client of the second location created its tables in the first

- **Found by** a model, trying the product as a platform team. With `warehouse=s3://prod/wh`, a new namespace and its table went to the dev bucket, without a word.
- **Cause:** `/v1/config` accepted any of the locations and then forgot which. No later request carries the client's `warehouse`.
- **Fix:** the reply makes the client repeat the location in a header. A new namespace then gets its `location` there, and a new table or view that would lie elsewhere gets 400.
- **Tests:** `NamedLocationTest`, whose first and last cases failed before, and `HttpTest.aClientThatNamesAFurtherLocationRepeatsItOrIsRefused`.
- **Tried once** on a real node with stock PyIceberg, Spark and Trino, and with both of Waybill's clients. Each put a new namespace's table in the second location, and got the 400 in a namespace of the first.
- **A wrong guess:** that `X-Client-Version` shows every Java client. Waybill's sends none, so it is known by its HTTP library.

| Option | Verdict |
| --- | --- |
| Refuse every further location at `/v1/config` | Five lines, but it stops readers, and jobs whose namespaces already lie there. Kept for clients that are not known to send headers |
| A `prefix` for each location | Every client obeys it, but prefixes are for named warehouses, and these locations all belong to the one with the empty prefix |
| Put each table under the client's location | Trino works out a table's location from its namespace's, so two clients would split one namespace. A confined principal could also choose its bucket by a header, which only an admin may |
| **The namespace decides, and the table is checked** | A table's home is still a function of its namespace. The header can only narrow what a confined principal may do |

**Left.** A client that names the first location gets no header, since namespaces that an admin has put elsewhere must go on working for it. A node of 0.5.0 ignores the header, and a client gets it only when it starts.
