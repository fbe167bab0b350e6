# A node took `${NAME}` for its admin secret

- **Found by** a tester, a model, who followed the manual as a new user.
- **Showed:** the text of an unexpanded placeholder logged in as `admin`, and `$STATE/data` or typographic quotes named a new folder. A warehouse's file was refused for a byte-order mark, and handed comments and quotes to engines as values.
- **Cause:** the node's check knew three slips, and `warehouse --settings` had a reader of its own without any.
- **Fix:** `SettingsFile` reads both, one entry at a time, so each message has its line. Placeholders are refused in variables and `--set` too. A warehouse's file without any setting is refused, since the warehouse would get the nodes' own store. We did not expand them, which would change the meaning of values that have a `$`. We did not guess encodings either: the message says to save as UTF-8.
- **Test:** `SettingsFileTest` and `WarehouseSettingsFileTest`.
- **Cost:** a real secret that looks like a placeholder, such as `$abc123`, must be written as `\$abc123` in the file. A variable cannot hold it.

## What a second tester, a model, found in the fix

- **Showed:** such a real secret could not be written at all, though the message said to write the value itself. And `prod-$NAME`, `$ONE$TWO`, `waybill-{{ name }}` and a variable's `"$NAME"` still logged in as `admin`.
- **Cause:** the check saw the value after its escapes were gone, and its pattern was narrow so as to spare passwords.
- **Fix:** an escaped `$`, `%` or `{` starts no placeholder. A name in capitals counts in more places, and `{{ name }}` anywhere. We gave variables no escape, since it would change values that have a backslash.
- **Test:** `SettingsFileTest`, where nine new cases failed before.
- **Left:** `\!` is read as `!`. That is the format's own escape, which Java's `Properties.store` writes.

## A placeholder inside a word

`prod$NAME` was still taken. Now a name of three or more characters whose letters are all in one case counts after anything but another `$`. One of mixed case cannot be told from `Outer$Inner` or a password, and stays a known issue.

- **Cost:** of 200,000 random passwords of 32 printable characters, the pattern now fits 0.97%, and fitted 0.49% before. The message says how to write such a one.
- **Test:** `SettingsFileTest`.

A tester, a model, then logged in with `$NAME!`, `$NAME+pepper`, `$$NAME` and `prod-%NAME%`. A name of six or more capitals now counts whatever surrounds it.
