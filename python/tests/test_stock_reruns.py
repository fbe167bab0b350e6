"""Stock PyIceberg under a writer's number. It sends an overwrite that matches no rows as an append."""

import pytest
from conftest import Cluster
from pyiceberg.catalog import load_catalog
from pyiceberg.exceptions import RESTError
from test_catalog import SCHEMA, ids, rows
from test_outcomes import RUN


def test_an_overwrite_under_an_appends_number_is_done_only_with_the_same_rows(cluster: Cluster, name: str) -> None:
    table = load_catalog("plain", uri=cluster.uris[0]).create_table(name, SCHEMA)
    table.append(rows(1, 2), RUN)

    table.overwrite(rows(1, 2), "id <= 2", RUN)
    with pytest.raises(RESTError, match="another change"):
        table.refresh().overwrite(rows(1, 9), "id <= 2", RUN)

    assert ids(table) == [1, 2]
    assert len(table.snapshots()) == 1


@pytest.mark.filterwarnings("ignore:Delete operation did not match")
def test_an_overwrite_of_no_rows_is_no_rerun_of_one_that_found_some(cluster: Cluster, name: str) -> None:
    table = load_catalog("plain", uri=cluster.uris[0]).create_table(name, SCHEMA)
    table.append(rows(1))
    table.overwrite(rows(1, 2), "id <= 2", RUN)

    table.overwrite(rows(2, 1), "id <= 2", RUN)
    with pytest.raises(RESTError, match="another change"):
        table.refresh().overwrite(rows(9), "id = 9", RUN)

    assert ids(table) == [1, 2]
