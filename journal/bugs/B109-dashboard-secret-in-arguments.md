# B109: The dashboard's secret URL is in the arguments of `xdg-open`

- **Status:** fixed
- **Found by:** independent testing of 141606f
- **Tests:** `TestDashboardPassesItsSecretToTheBrowserInAPrivateFile` in `internal/cli`
- **Changelog:** Other local accounts can no longer read the dashboard's URL from the list of processes.
- **Upgrade step:** none
- **Cost:** a sandboxed browser that cannot read the temporary directory needs the printed URL

## Symptom

Any local account could read the URL from `/proc`, and view the fleet.

## Cause

The URL was the browser's argument.

## Fix

The browser opens a file of mode 0600 that redirects to the URL, and that is deleted when the command ends. A single-use URL was rejected, because a
process that polls `/proc` uses it before the browser does.

## Verification

The test failed without the fix. `operator/dashboard_secret_in_process_arguments` and its control pass. No real browser was tried.
