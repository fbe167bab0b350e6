import multiprocessing
import os
import pickle
import signal
import socket
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
import requests
from conftest import Cluster, Gateway
from pyiceberg.catalog import Catalog, load_catalog
from pyiceberg.exceptions import (
    BadRequestError,
    CommitFailedException,
    CommitStateUnknownException,
    ServiceUnavailableError,
)
from pyiceberg.table import StaticTable, Table

from waybill import WaybillCatalog

SCHEMA = pa.schema([pa.field("id", pa.int64(), nullable=False)])


def rows(*ids: int) -> pa.Table:
    return pa.table({"id": ids}, schema=SCHEMA)


def ids(table: Table) -> list[int]:
    return sorted(table.refresh().scan().to_arrow()["id"].to_pylist())


def ours(*uris: str) -> Catalog:
    return load_catalog("freight", **{"py-catalog-impl": "waybill.WaybillCatalog", "uri": ",".join(uris)})


def landed_then(status: int | None) -> Callable[[Callable[[], object]], int | None]:
    def fault(forward: Callable[[], object]) -> int | None:
        forward()
        return status

    return fault


def test_plain_pyiceberg_needs_only_the_uri(cluster: Cluster, name: str) -> None:
    catalog = load_catalog("plain", uri=cluster.uris[1])
    table = catalog.create_table(name, SCHEMA)
    table.append(rows(1, 2, 3))
    table.delete("id = 2")
    with table.update_schema() as update:
        update.rename_column("id", "parcel")
    catalog.rename_table(name, name + "_renamed")

    assert sorted(catalog.load_table(name + "_renamed").scan().to_arrow()["parcel"].to_pylist()) == [1, 3]
    catalog.purge_table(name + "_renamed")
    assert not catalog.table_exists(name + "_renamed")


def test_plain_pyiceberg_is_strict_until_the_table_allows_rebase(cluster: Cluster, name: str) -> None:
    catalog = load_catalog("plain", uri=cluster.uris[0])
    table = catalog.create_table(name, SCHEMA)
    stale = catalog.load_table(name)
    table.append(rows(1))
    with pytest.raises(CommitFailedException):
        stale.append(rows(2))

    rebasing = {"waybill.rebase.no-merges": "true", "waybill.rebase.no-overwrites": "true"}
    table.transaction().set_properties(rebasing).commit_transaction()
    stale.append(rows(3))
    assert ids(table) == [1, 3]


def test_appends_from_one_stale_base_all_land(cluster: Cluster, name: str) -> None:
    table = ours(*cluster.uris).create_table(name, SCHEMA)
    writers = [ours(*cluster.uris).load_table(name) for _ in range(8)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda n: writers[n].append(rows(n)), range(8)))

    assert ids(table) == list(range(8))


def test_an_upsert_that_only_inserts_is_never_rebased(cluster: Cluster, name: str) -> None:
    catalog = ours(*cluster.uris)
    rebasing = {"waybill.rebase.no-merges": "true", "waybill.rebase.no-overwrites": "true"}
    table = catalog.create_table(name, SCHEMA, properties=rebasing)
    table.append(rows(1))
    stale = catalog.load_table(name)
    table.upsert(rows(2), join_cols=["id"])

    with pytest.raises(CommitFailedException):
        stale.upsert(rows(2), join_cols=["id"])
    assert ids(table) == [1, 2]


def test_lost_replies_and_overload_are_resent_under_one_key(gateway: Gateway, name: str) -> None:
    table = ours(gateway.uri).create_table(name, SCHEMA)
    gateway.keys.clear()
    gateway.faults += [lambda _: 429, landed_then(None), landed_then(504)]
    table.append(rows(1))

    assert len(gateway.keys) == 4
    assert len(set(gateway.keys)) == 1
    assert ids(table) == [1]
    assert len(table.snapshots()) == 1


@pytest.mark.parametrize("status", [400, 401, 404, 419])
def test_a_resend_that_is_turned_away_leaves_the_outcome_unknown(
    gateway: Gateway, cluster: Cluster, name: str, status: int
) -> None:
    table = ours(gateway.uri).create_table(name, SCHEMA)
    gateway.faults += [landed_then(None), lambda _: status]
    with pytest.raises(CommitStateUnknownException) as unknown:
        table.append(rows(1))

    key = str(unknown.value).split()[-1]
    assert requests.get(f"{cluster.uris[0]}/v1/keys/{key}", timeout=60).json()["outcome"] == "committed"
    assert ids(table) == [1]


def test_a_restarted_job_repeats_its_run_number_harmlessly(cluster: Cluster, name: str) -> None:
    table = ours(*cluster.uris).create_table(name, SCHEMA)
    for run, row in [(1, 10), (1, 10), (2, 20)]:
        job = {"waybill.writer": "nightly", "waybill.writer-sequence": str(run)}
        ours(*cluster.uris).load_table(name).append(rows(row), job)

    assert ids(table) == [10, 20]


def test_an_empty_append_to_an_empty_table_lands(cluster: Cluster, name: str) -> None:
    """PyIceberg writes its empty manifest list as one compressed block of no records."""
    table = ours(*cluster.uris).create_table(name, SCHEMA)
    table.append(rows())

    assert len(table.refresh().snapshots()) == 1


def test_a_repeated_run_does_not_take_the_table_object_back(cluster: Cluster, name: str) -> None:
    table = ours(*cluster.uris).create_table(name, SCHEMA)
    job = {"waybill.writer": "nightly", "waybill.writer-sequence": "1"}
    table.append(rows(1), job)
    table.append(rows(2))
    table.append(rows(1), job)

    assert sorted(table.scan().to_arrow()["id"].to_pylist()) == [1, 2]


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL])
def test_appends_pass_through_the_failure_of_every_node_in_turn(cluster: Cluster, name: str, fault: int) -> None:
    table = ours(*cluster.uris).create_table(name, SCHEMA)
    for number, node in enumerate(cluster.nodes):
        os.kill(node["pid"], fault)
        try:
            table.append(rows(number))
        finally:
            if fault == signal.SIGSTOP:
                os.kill(node["pid"], signal.SIGCONT)
            cluster.run("up", "--detach")

    assert ids(table) == [0, 1, 2]


def test_a_table_can_be_sent_to_another_process(cluster: Cluster, name: str) -> None:
    table = pickle.loads(pickle.dumps(ours(*cluster.uris).create_table(name, SCHEMA)))
    table.append(rows(1))
    assert ids(table) == [1]


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_forked_workers_each_get_their_own_replies(cluster: Cluster, name: str) -> None:
    catalog = ours(*cluster.uris)
    tables = [catalog.create_table(f"{name}{worker}", SCHEMA) for worker in range(4)]
    fork = multiprocessing.get_context("fork")
    together = fork.Barrier(len(tables))

    def work(table: Table, parents_io: object) -> None:
        assert table.io is not parents_io
        together.wait(60)
        for _ in range(50):
            assert catalog.load_table(table.name()).metadata.table_uuid == table.metadata.table_uuid

    workers = [fork.Process(target=work, args=(table, table.io), daemon=True) for table in tables]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join(120)

    assert [worker.exitcode for worker in workers] == [0] * len(tables)
    assert catalog.table_exists(tables[0].name())


@pytest.mark.parametrize("branch", ["main", "audit"])
def test_writes_keep_a_branchs_retention(cluster: Cluster, name: str, branch: str) -> None:
    table = ours(*cluster.uris).create_table(name, SCHEMA)
    table.append(rows(1))
    first = table.refs()["main"].snapshot_id
    table.manage_snapshots().create_branch(first, branch, max_snapshot_age_ms=9000, min_snapshots_to_keep=7).commit()

    writes: list[Callable[[], object]] = [
        lambda: table.append(rows(2), branch=branch),
        lambda: table.upsert(rows(3), join_cols=["id"], branch=branch),
        lambda: table.delete("id = 2", branch=branch),
        lambda: table.overwrite(rows(4), branch=branch),
        lambda: table.manage_snapshots().rollback_to_snapshot(first).commit(),
    ]
    for write in writes:
        write()
        ref = table.refresh().refs()[branch]
        assert (ref.max_snapshot_age_ms, ref.min_snapshots_to_keep) == (9000, 7)


def test_a_transaction_is_strict_on_every_branch_that_it_moves(cluster: Cluster, name: str) -> None:
    catalog = ours(*cluster.uris)
    table = catalog.create_table(name, SCHEMA)
    table.append(rows(1))
    first = table.refs()["main"].snapshot_id
    table.manage_snapshots().create_branch(first, "audit").commit()
    change = catalog.load_table(name).manage_snapshots().create_tag(first, "start").create_branch(first, "audit")
    table.append(rows(2), branch="audit")

    with pytest.raises(CommitFailedException):
        change.commit()
    assert len(table.refresh().scan().use_ref("audit").to_arrow()) == 2


def test_a_transaction_stays_strict_when_its_table_is_refreshed(cluster: Cluster, name: str) -> None:
    catalog = ours(*cluster.uris)
    table = catalog.create_table(name, SCHEMA, properties={"format-version": "1"})
    table.append(rows(1))
    table.manage_snapshots().create_branch(table.refs()["main"].snapshot_id, "audit").commit()
    transaction = table.transaction()
    transaction.append(rows(2))
    transaction.append(rows(3), branch="audit")
    catalog.load_table(name).append(rows(4), branch="audit")
    table.refresh()

    with pytest.raises(CommitFailedException):
        transaction.commit_transaction()
    assert sorted(table.refresh().scan().use_ref("audit").to_arrow()["id"].to_pylist()) == [1, 4]


def test_a_metadata_file_opens_with_no_catalog(cluster: Cluster, name: str) -> None:
    catalog = ours(*cluster.uris)
    table = catalog.create_table(name, SCHEMA)
    table.append(rows(1, 2))

    static = StaticTable.from_metadata(table.metadata_location, catalog.properties)
    assert sorted(static.scan().to_arrow()["id"].to_pylist()) == [1, 2]


def test_a_bad_or_silent_address_is_named(gateway: Gateway) -> None:
    with pytest.raises(ValueError, match="but has 'catalog:8181'"):
        WaybillCatalog("freight", uri=f"{gateway.uri},catalog:8181")
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        uri = f"http://127.0.0.1:{closed.getsockname()[1]}"
        with pytest.raises(ServiceUnavailableError, match=uri):
            WaybillCatalog("freight", **{"uri": uri, "waybill.read-deadline-ms": "200"})


def test_branches_are_published_together_and_only_as_audited(cluster: Cluster, name: str) -> None:
    catalog = WaybillCatalog("freight", uri=cluster.uris[0])
    names = [name, name + "2"]
    heads = {}
    for each in names:
        table = catalog.create_table(each, SCHEMA)
        table.append(rows(1))
        table.manage_snapshots().create_branch(table.refs()["main"].snapshot_id, "audit").commit()
        table.append(rows(2), branch="audit")
        heads[each] = catalog.load_table(each).refs()["audit"].snapshot_id

    def counts() -> list[int]:
        return [catalog.load_table(each).scan().count() for each in names]

    with pytest.raises(BadRequestError, match="and not at 1"):
        catalog.publish("audit", heads | {names[1]: 1})
    with pytest.raises(TypeError, match="list of names"):
        catalog.publish("audit", name)
    assert counts() == [1, 1]

    catalog.publish("audit", heads)
    catalog.publish("audit", names)
    assert counts() == [2, 2]
