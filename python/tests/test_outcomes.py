"""A normal return means that the change landed, and that it changed nothing else."""

import contextlib
import socket
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pyarrow as pa
import pytest
import requests
from conftest import Cluster, Gateway
from pyiceberg.catalog import load_catalog
from pyiceberg.exceptions import CommitFailedException, CommitStateUnknownException, OAuthError, RESTError
from pyiceberg.expressions.parser import parse
from pyiceberg.io import InputFile
from pyiceberg.table import DataScan, Transaction
from pyiceberg.table.update.snapshot import ManageSnapshots
from pyiceberg.types import StringType
from test_catalog import SCHEMA, ids, landed_then, ours, rows

from waybill import CannotTellError, WaybillCatalog
from waybill.resender import mint_key


@pytest.fixture
def provider() -> Iterator[str]:
    """Gives a new token each time."""
    issued = []

    class Tokens(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            issued.append(self.rfile.read(int(self.headers["Content-Length"])))
            body = f'{{"access_token": "t{len(issued)}", "token_type": "bearer"}}'.encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with ThreadingHTTPServer(("127.0.0.1", 0), Tokens) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}/token"
        server.shutdown()


@pytest.mark.parametrize("status", [301, 302, 303])
def test_a_redirect_is_no_receipt(gateway: Gateway, name: str, status: int) -> None:
    table = ours(gateway.uri).create_table(name, SCHEMA)
    gateway.faults.append(lambda _: status)

    with pytest.raises(CommitStateUnknownException):
        table.append(rows(1))


def test_a_resend_whose_token_is_refused_gets_another(gateway: Gateway, provider: str, name: str) -> None:
    catalog = WaybillCatalog("freight", **{"uri": gateway.uri, "credential": "a:b", "oauth2-server-uri": provider})
    table = catalog.create_table(name, SCHEMA)
    gateway.keys.clear()
    gateway.faults += [landed_then(None), lambda _: 419]

    table.append(rows(1))

    assert len(set(gateway.keys)) == 1
    assert ids(table) == [1]


def test_a_skipped_run_is_not_done(cluster: Cluster, name: str) -> None:
    table = ours(*cluster.uris).create_table(name, SCHEMA)

    def run(number: int) -> None:
        table.append(rows(number), {"waybill.writer": "nightly", "waybill.writer-sequence": str(number)})

    run(1)
    run(3)
    with pytest.raises(CannotTellError, match="Sequence 2 of writer nightly"):
        run(2)

    assert sorted(ids(table)) == [1, 3]


def test_an_old_table_object_keeps_a_newer_retention(cluster: Cluster, name: str) -> None:
    catalog = ours(*cluster.uris)
    table = catalog.create_table(name, SCHEMA)
    table.append(rows(1))
    first = table.refs()["main"].snapshot_id
    writes: list[Callable[[], object]] = [
        lambda: table.append(rows(2), {"wap.id": "audit"}),
        lambda: table.upsert(rows(3), join_cols=["id"]),
        lambda: table.manage_snapshots().rollback_to_snapshot(first).commit(),
    ]
    for keep, write in enumerate(writes, start=7):
        head = table.refs()["main"].snapshot_id
        catalog.load_table(name).manage_snapshots().create_branch(head, "main", min_snapshots_to_keep=keep).commit()
        write()
        assert table.refresh().refs()["main"].min_snapshots_to_keep == keep


@pytest.mark.parametrize("moves", [True, False])
def test_a_rollback_keeps_a_retention_that_is_set_while_it_is_on_its_way(
    cluster: Cluster, gateway: Gateway, name: str, moves: bool
) -> None:
    table = ours(gateway.uri).create_table(name, SCHEMA)
    table.append(rows(1))
    first = table.refs()["main"].snapshot_id
    if moves:
        table.append(rows(2))
    head = table.refs()["main"].snapshot_id

    def overtaken(forward: Callable[[], object]) -> None:
        rival = ours(*cluster.uris).load_table(name)
        rival.manage_snapshots().create_branch(head, "main", min_snapshots_to_keep=7).commit()
        forward()

    gateway.faults.append(overtaken)
    table.manage_snapshots().rollback_to_snapshot(first).commit()

    main = table.refresh().refs()["main"]
    assert (main.snapshot_id, main.min_snapshots_to_keep) == (first, 7)


def test_a_new_column_does_not_take_a_dropped_ones_values(cluster: Cluster, name: str) -> None:
    catalog = ours(*cluster.uris)
    job = catalog.create_table(name, SCHEMA)
    notebook = catalog.load_table(name)
    job.update_schema().add_column("secret", StringType()).commit()
    job.append(rows(1).append_column("secret", pa.array(["123"])))
    job.update_schema().delete_column("secret").commit()

    with contextlib.suppress(CommitFailedException):
        notebook.update_schema().add_column("note", StringType()).commit()

    assert job.refresh().scan().to_arrow().to_pylist()[0].get("note") is None


def test_removing_a_branch_discards_no_commit_unseen(cluster: Cluster, name: str) -> None:
    catalog = ours(*cluster.uris)
    table = catalog.create_table(name, SCHEMA)
    table.append(rows(1))
    head = table.refs()["main"].snapshot_id
    table.manage_snapshots().create_branch(head, "work").commit()
    change = table.transaction()
    ManageSnapshots(change).create_branch(head, "done").commit()
    ManageSnapshots(change).remove_branch("work").commit()
    catalog.load_table(name).append(rows(2), branch="work")

    with pytest.raises(CommitFailedException):
        change.commit_transaction()


def test_a_repeated_run_is_done_though_its_table_is_renamed_at_once(
    cluster: Cluster, gateway: Gateway, name: str
) -> None:
    table = ours(gateway.uri).create_table(name, SCHEMA)
    for run in (1, 2):
        table.append(rows(run), {"waybill.writer": "loader", "waybill.writer-sequence": str(run)})

    def renamed_after(forward: Callable[[], object]) -> None:
        forward()
        ours(*cluster.uris).rename_table(name, name + "_renamed")

    gateway.faults.append(renamed_after)
    table.append(rows(1), {"waybill.writer": "loader", "waybill.writer-sequence": "1"})

    assert table.scan().to_arrow().num_rows == 2


def test_a_login_at_any_node_goes_on_to_another(cluster: Cluster) -> None:
    with socket.socket() as dead:
        dead.bind(("127.0.0.1", 0))
        uri = f"http://127.0.0.1:{dead.getsockname()[1]}"
        login = {"credential": "a:b", "oauth2-server-uri": uri + "/v1/oauth/tokens"}

        # Only a node that is reached can say that this cluster has no tokens.
        with pytest.raises((RESTError, OAuthError)):
            WaybillCatalog("freight", uri=f"{cluster.uris[0]},{uri}", **login)


@pytest.mark.parametrize("stock", [False, True])
def test_a_commit_deletes_no_metadata_file_that_the_table_keeps(cluster: Cluster, name: str, stock: bool) -> None:
    catalog = load_catalog("plain", uri=cluster.uris[0]) if stock else ours(*cluster.uris)
    switches = (
        "write.metadata.delete-after-commit.enabled",
        "waybill.rebase.no-merges",
        "waybill.rebase.no-overwrites",
    )
    table = catalog.create_table(name, SCHEMA, properties=dict.fromkeys(switches, "true"))
    table.append(rows(1))
    recent = table.metadata_location
    table.append(rows(2))
    endpoint = "{}/v1/namespaces/{}/tables/{}/append".format(cluster.uris[0], *table.name())
    for _ in range(5):
        requests.post(endpoint, json={}, headers={"Idempotency-Key": mint_key()}, timeout=60).raise_for_status()

    table.append(rows(3))

    assert table.io.new_input(recent).exists()


@pytest.mark.xfail(strict=True, raises=requests.ConnectionError, reason="Stock PyIceberg does not resend a commit")
def test_stock_pyiceberg_survives_a_lost_reply(gateway: Gateway, name: str) -> None:
    table = load_catalog("plain", uri=gateway.uri).create_table(name, SCHEMA)
    gateway.faults.append(landed_then(None))

    table.append(rows(1))


def test_a_new_column_asserts_the_table_that_it_was_planned_on(cluster: Cluster, name: str) -> None:
    table = ours(*cluster.uris).create_table(name, SCHEMA)
    changes = [table.update_schema().add_column(column, StringType()) for column in ("note", "secret")]
    rival = ours(*cluster.uris).load_table(name)
    rival.update_schema().add_column("secret", StringType()).commit()
    rival.update_schema().delete_column("secret").commit()
    table.refresh()

    for change in changes:
        with pytest.raises(CommitFailedException):
            change.commit()


def test_each_ref_of_a_transaction_is_asserted_as_it_was_planned(cluster: Cluster, name: str) -> None:
    table = ours(*cluster.uris).create_table(name, SCHEMA)
    table.append(rows(1))
    first = table.refs()["main"].snapshot_id
    table.append(rows(2))
    table.manage_snapshots().create_branch(first, "work").commit()
    transaction = table.transaction()
    transaction.append(rows(3))
    ManageSnapshots(transaction).create_branch(first, "work", min_snapshots_to_keep=5).commit()
    table.manage_snapshots().create_branch(table.refs()["main"].snapshot_id, "work").commit()

    with pytest.raises(CommitFailedException):
        transaction.commit_transaction()


RUN = {"waybill.writer": "nightly", "waybill.writer-sequence": "42"}


def test_another_change_under_a_landed_number_is_not_called_done(cluster: Cluster, name: str) -> None:
    table = ours(*cluster.uris).create_table(name, SCHEMA)
    table.append(rows(1))
    table.append(rows(2), RUN)

    with pytest.raises(RESTError, match="another change"):
        table.overwrite(rows(3), snapshot_properties=RUN)
    with pytest.raises(RESTError, match="another change"):
        table.delete("id = 1", RUN)
    assert ids(table) == [1, 2]


def test_another_delete_or_an_append_under_a_deletes_number_is_not_called_done(cluster: Cluster, name: str) -> None:
    table = ours(*cluster.uris).create_table(name, SCHEMA)
    table.append(rows(1, 2))
    table.delete("id = 1", RUN)

    with pytest.raises(RESTError, match="another change"):
        table.delete("id = 2", RUN)
    with pytest.raises(RESTError, match="another change"):
        table.append(rows(3), RUN)
    assert ids(table) == [2]


def delete_and_append(transaction: Transaction) -> None:
    transaction.delete("id = 1", RUN)
    transaction.append(rows(2), RUN)


def append_and_drop_files(transaction: Transaction) -> None:
    transaction.append(rows(2), RUN)
    with transaction.update_snapshot(RUN).delete() as files:
        files.delete_by_predicate(parse("id = 1"))


@pytest.mark.filterwarnings("ignore:Delete operation did not match")
@pytest.mark.parametrize(
    "overwrite",
    [
        lambda transaction: transaction.overwrite(rows(2), snapshot_properties=RUN),
        lambda transaction: transaction.dynamic_partition_overwrite(rows(1), RUN),
        delete_and_append,
        append_and_drop_files,
    ],
)
def test_an_append_under_an_overwrites_number_is_not_called_done(
    cluster: Cluster, name: str, overwrite: Callable[[Transaction], None]
) -> None:
    table = ours(*cluster.uris).create_table(name, SCHEMA)
    table.update_spec().add_identity("id").commit()
    table.append(rows(1))
    for _ in ("the run", "its rerun"):
        with table.transaction() as transaction:
            overwrite(transaction)

    with pytest.raises(RESTError, match="another change"):
        table.append(rows(3), RUN)
    assert len(ids(table)) == 1


def test_nor_is_a_delete_by_the_overwrites_own_filter(cluster: Cluster, name: str) -> None:
    table = ours(*cluster.uris).create_table(name, SCHEMA)
    table.append(rows(1, 2))
    for _ in ("the run", "its rerun"):
        table.overwrite(rows(1), "id = 1", RUN)

    with pytest.raises(RESTError, match="another change"):
        table.delete("id = 1", RUN)
    assert ids(table) == [1, 2]


def test_the_rerun_of_an_overwrite_that_found_no_rows_is_done(cluster: Cluster, name: str) -> None:
    table = ours(*cluster.uris).create_table(name, SCHEMA)
    with pytest.warns(UserWarning, match="did not match any records"):
        table.overwrite(rows(1), "id = 1 or id = 2 or id > 5", RUN)

    table.overwrite(rows(2), "id > 5 or id = 2 or id = 1", RUN)

    assert ids(table) == [1]


@pytest.mark.xfail(strict=True, raises=FileNotFoundError, reason="DuckDB 1.5 deletes its files after any failed commit")
def test_a_table_survives_duckdbs_clean_up_after_a_lost_reply(gateway: Gateway, cluster: Cluster, name: str) -> None:
    """DuckDB is not run. This does what its source does: it posts once, without a key, and cleans up at any error."""
    table = load_catalog("plain", uri=gateway.uri).create_table(name, SCHEMA)
    transaction = table.transaction()
    transaction.append(rows(1))
    written = [task.file.file_path for task in DataScan(transaction.table_metadata, table.io).plan_files()]
    gateway.faults.append(landed_then(None))
    try:
        transaction.commit_transaction()
    except requests.ConnectionError:
        for path in written:
            table.io.delete(path)

    assert ids(ours(*cluster.uris).load_table(name)) == [1]


@pytest.mark.filterwarnings("ignore:Delete operation did not match")
def test_a_run_that_found_nothing_to_change_stops_its_rerun(cluster: Cluster, name: str) -> None:
    table = ours(*cluster.uris).create_table(name, SCHEMA)
    table.append(rows(1))
    table.delete("id = 9", RUN)
    table.append(rows(9))

    table.delete("id = 9", RUN)

    assert ids(table) == [1, 9]


def test_an_upsert_is_one_step_whatever_it_finds(cluster: Cluster, name: str) -> None:
    schema = pa.schema([pa.field("id", pa.int64(), nullable=False), ("loaded", pa.int64())])
    table = ours(*cluster.uris).create_table(name, schema)

    for time in (1, 2):
        table.upsert(pa.table({"id": [7], "loaded": [time]}, schema), join_cols=["id"], snapshot_properties=RUN)

    assert table.scan().to_arrow().to_pylist() == [{"id": 7, "loaded": 1}]


def test_a_delete_by_predicate_of_other_files_is_not_called_done(cluster: Cluster, name: str) -> None:
    table = ours(*cluster.uris).create_table(name, SCHEMA)
    table.append(rows(1))
    table.append(rows(2))

    def delete(row: int) -> None:
        with table.transaction() as transaction, transaction.update_snapshot(RUN).delete() as files:
            files.delete_by_predicate(parse(f"id = {row}"))

    delete(1)
    delete(1)
    with pytest.raises(RESTError, match="another change"):
        delete(2)


def test_an_overwrite_of_other_files_is_not_called_done(cluster: Cluster, name: str) -> None:
    table = ours(*cluster.uris).create_table(name, SCHEMA)
    files = {}
    for row in (1, 2, 3):
        table.append(rows(row))
        files[row] = next(iter(table.scan(f"id = {row}").plan_files())).file
    table.delete("id = 3")

    def overwrite(removed: int, *added: int) -> None:
        with table.transaction() as transaction, transaction.update_snapshot(RUN).overwrite() as change:
            change.delete_data_file(files[removed])
            for row in added:
                change.append_data_file(files[row])

    overwrite(1)
    overwrite(1)
    with pytest.raises(RESTError, match="another change"):
        overwrite(2)
    with pytest.raises(RESTError, match="another change"):
        overwrite(2, 3)
    assert ids(table) == [2]


@pytest.mark.filterwarnings("ignore:Delete operation did not match")
def test_the_rerun_of_a_run_that_created_its_table_is_done(cluster: Cluster, name: str) -> None:
    catalog = ours(*cluster.uris)
    with catalog.create_table_transaction(name, SCHEMA) as transaction:
        transaction.overwrite(rows(1), snapshot_properties=RUN)
    table = catalog.load_table(name)

    table.overwrite(rows(2), snapshot_properties=RUN)

    with pytest.raises(RESTError, match="another change"):
        table.delete("id = 1", RUN)
    assert ids(table) == [1]


def test_the_rerun_of_a_run_on_the_table_that_a_create_returned_is_done(cluster: Cluster, name: str) -> None:
    catalog = ours(*cluster.uris)
    transaction = catalog.create_table_transaction(name, SCHEMA)
    transaction.append(rows(1))
    transaction.commit_transaction().overwrite(rows(2), snapshot_properties=RUN)
    table = catalog.load_table(name)

    table.overwrite(rows(3), snapshot_properties=RUN)

    assert ids(table) == [2]


def test_only_an_appends_repeat_is_taken_on_trust_from_a_node_that_compares_no_steps(
    gateway: Gateway, name: str
) -> None:
    gateway.dropped_headers.add("Waybill-Intent")  # As an earlier release ignores it.
    table = ours(gateway.uri).create_table(name, SCHEMA)
    later = {**RUN, "waybill.writer-sequence": "43"}
    table.append(rows(1), RUN)
    gateway.faults.append(landed_then(None))
    table.overwrite(rows(2), snapshot_properties=later)

    table.append(rows(3), RUN)

    with pytest.raises(RESTError, match="may be another change"):
        table.overwrite(rows(4), snapshot_properties=later)
    assert ids(table) == [2]


@pytest.mark.parametrize("stock", [False, True])
def test_a_delete_asserts_the_version_that_it_read_though_its_table_object_moves_on(
    cluster: Cluster, name: str, monkeypatch: pytest.MonkeyPatch, stock: bool
) -> None:
    catalog = load_catalog("plain", uri=cluster.uris[0]) if stock else ours(*cluster.uris)
    table = catalog.create_table(name, SCHEMA)
    table.append(rows(1, 2, 3))
    new_input = table.io.new_input

    def overtaken(location: str) -> InputFile:
        if location.endswith(".parquet"):
            monkeypatch.undo()
            table.delete("id = 2")  # As another thread may.
        return new_input(location)

    monkeypatch.setattr(table.io, "new_input", overtaken)
    with pytest.raises(CommitFailedException):
        table.delete("id = 1")

    assert ids(table) == [1, 3]


def test_a_transaction_reads_no_version_before_its_first_step(cluster: Cluster, name: str) -> None:
    table = ours(*cluster.uris).create_table(name, SCHEMA)
    transaction = table.transaction()
    for row in (1, 3):
        table.append(rows(row))
        transaction.append(rows(row + 1))
        transaction.commit_transaction()

    assert ids(table) == [1, 2, 3, 4]


@pytest.mark.filterwarnings("ignore:Delete operation did not match")
@pytest.mark.parametrize("by_rival", [True, False])
def test_a_dynamic_overwrite_partitions_its_rows_by_its_transactions_spec(
    cluster: Cluster, name: str, by_rival: bool
) -> None:
    catalog = ours(*cluster.uris)
    first = pa.table({"id": [1], "a": [1], "b": [2]})
    table = catalog.create_table(name, first.schema)
    table.update_spec().add_identity("a").commit()
    table.append(first)

    with table.transaction() as transaction:
        transaction.append(pa.table({"id": [3], "a": [3], "b": [3]}))
        changer = catalog.load_table(name) if by_rival else transaction
        changer.update_spec().remove_field("a").add_identity("b").commit()
        table.refresh()
        transaction.dynamic_partition_overwrite(pa.table({"id": [7], "a": [2], "b": [1]}))

    assert ids(table) == [1, 3, 7]
    assert table.scan("a = 2 and b = 1").to_arrow()["id"].to_pylist() == [7]


@pytest.mark.filterwarnings("ignore:Delete operation did not match")
@pytest.mark.parametrize("branches", [("main", "work"), ("work", "main")])
def test_a_run_keeps_its_number_on_a_branch_where_it_found_nothing(
    cluster: Cluster, name: str, branches: tuple[str, str]
) -> None:
    table = ours(*cluster.uris).create_table(name, SCHEMA)
    table.append(rows(1))
    table.manage_snapshots().create_branch(table.refs()["main"].snapshot_id, "work").commit()
    table.append(rows(9), branch="work")

    for _ in range(2):
        with table.transaction() as transaction:
            for branch in branches:
                transaction.delete("id = 9", RUN, branch=branch)
        table.append(rows(9))

    assert ids(table) == [1, 9, 9]


@pytest.mark.filterwarnings("ignore:Delete operation did not match")
def test_an_idle_run_does_not_bring_back_a_branch_that_it_removes(cluster: Cluster, name: str) -> None:
    table = ours(*cluster.uris).create_table(name, SCHEMA)
    table.append(rows(1))
    table.manage_snapshots().create_branch(table.refs()["main"].snapshot_id, "work").commit()

    with table.transaction() as transaction:
        transaction.delete("id = 9", RUN, branch="work")
        transaction.append(rows(2), RUN)
        ManageSnapshots(transaction).remove_branch("work").commit()

    assert "work" not in table.refs()


@pytest.mark.parametrize("slow", ["load_table", "commit_table", "_call_table"])
def test_a_late_reply_does_not_take_a_table_object_back(
    cluster: Cluster, name: str, slow: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    table = ours(*cluster.uris).create_table(name, SCHEMA)
    table.append(rows(1))
    call = getattr(table.catalog, slow)

    def overtaken(*arguments: object, **options: object) -> object:
        reply = call(*arguments, **options)
        monkeypatch.undo()
        table.append(rows(2))  # As another thread may.
        return reply

    monkeypatch.setattr(table.catalog, slow, overtaken)
    if slow == "load_table":
        table.refresh()
    elif slow == "commit_table":
        with table.transaction() as transaction:
            transaction.append(rows())
    else:
        table.append(rows())
    table.delete("id = 2")

    assert ids(table) == [1]


def test_a_delete_by_predicate_that_found_nothing_stops_its_rerun(cluster: Cluster, name: str) -> None:
    table = ours(*cluster.uris).create_table(name, SCHEMA)
    table.append(rows(1))

    def delete() -> None:
        with table.transaction() as transaction, transaction.update_snapshot(RUN).delete() as files:
            files.delete_by_predicate(parse("id = 9"))

    delete()
    delete()
    table.append(rows(9))
    with pytest.raises(RESTError, match="another change"):
        delete()

    assert ids(table) == [1, 9]
