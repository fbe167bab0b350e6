# Python's time travel read the table that had taken the name

- **Found by** the tester `clients`, a model.
- **Showed:** after a table with a window was swapped for a rebuilt one, a held object's time travel gave the rebuilt table's rows.
- **Cause:** `WaybillTable._entries` asked for history by name alone.
- **Fix:** it first gets a token from `changes`, checks that answer's UUID, and sends the token with each page. The object raises `NoSuchTableError`.
- **Test:** `test_history_is_not_that_of_the_table_that_took_the_name`.
- **Cost:** one more request for each read past the window. Not timed.
