"""Has requests to storage signed by any node that answers. PyIceberg's own signer knows only one."""

import fsspec.config
from pyiceberg.catalog.rest.auth import AUTH_MANAGER, AuthManagerAdapter
from pyiceberg.io.fsspec import SIGNERS, FsspecFileIO, S3V4RestSigner
from pyiceberg.typedef import Properties

from waybill.resender import resend_through


class ResendingSigner(S3V4RestSigner):
    def __init__(self, properties: Properties) -> None:
        super().__init__(properties)
        if manager := properties.get(AUTH_MANAGER):
            self._session.auth = AuthManagerAdapter(manager)
        if authority := properties.get("ssl", {}).get("cabundle"):
            self._session.verify = authority
        resend_through(self._session, properties["waybill.nodes"].split(","), properties)


class SigningFileIO(FsspecFileIO):
    """A worker that unpickles one imports this module, and so knows the signer."""

    def __init__(self, properties: Properties) -> None:
        super().__init__({**properties, "s3.signer": ResendingSigner.__name__})


SIGNERS[ResendingSigner.__name__] = ResendingSigner

# Otherwise all tables and threads share one client, and each replaces its signer while the others are using it.
fsspec.config.conf.setdefault("s3", {})["skip_instance_cache"] = True
