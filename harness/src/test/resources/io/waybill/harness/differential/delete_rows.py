"""Has stock PyIceberg delete the rows that each line of standard input names. Answers each with an empty text."""

import json
import sys

from pyiceberg.catalog.rest import RestCatalog

catalog = RestCatalog("rival", **json.loads(sys.argv[1]))
for line in sys.stdin:
    namespace, name, rows = json.loads(line)
    catalog.load_table((namespace, name)).delete(rows)
    print(json.dumps(""), flush=True)
