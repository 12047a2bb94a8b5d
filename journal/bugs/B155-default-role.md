# B155: A credential without `--role` is an admin

- **Status:** fixed
- **Found by:** a review of the promises against the docs
- **Tests:** `TestDefaultRoleIsViewerOutsideTheFleetDirectory` in `test/access`
- **Changelog:** `certificate operator` issues a viewer unless `--role` names another role.
- **Upgrade step:** Add `--role admin` or `--role releaser` to each `certificate operator` command that needs more than a viewer. Existing credentials keep their roles.
- **Cost:** none

## Symptom

`gulmora certificate operator alice alice` gave Alice every permission, including overrides and the creation of API keys.

## Cause

The flag's default was `admin`.

## Fix

The default is `viewer`. The documented replacement of the fleet directory's own credential, in `fleet/operator`, still gives an admin: a viewer there would
lock the operator out once the old name is revoked. Issuing an existing admin's name again without the flag fails, and names the flag.

## Verification

With the old default the test fails: Alice creates an API key.
