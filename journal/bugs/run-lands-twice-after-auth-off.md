# A numbered run lands twice once authentication is off

- **Found by** the tester `v2-reruns`, a model, at 58e5e88c.
- **Showed:** `admin` committed run 2, and the cluster restarted with `auth.off=true`. The rerun doubled its rows, with both Python clients.
- **Cause:** `RunRule` looked an anonymous run up under nobody's name only.
- **Fix:** on a cluster that has had authentication, an anonymous writer's run lands only if it is new under every principal that has used its name on the table. Otherwise it gets "cannot tell", also if it begins with a rollback.
- **Rejected:** answering "done". Two principals may use one name, and the other's run would be dropped.
- **Cost:** under `auth.off`, such a rerun gets 422, and each numbered commit reads the names of its table's writers several times. Not measured.
- **Test:** `StockRerunsTest`: `aPrincipalsRunDoesNotLandAgainOnceAuthenticationIsOff` and `norDoesOneThatBeginsWithARollback`.
