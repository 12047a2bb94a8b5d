# B411: `deploy/haproxy.cfg` resolves each name only at its start

- **Status:** fixed
- **Found by:** independent testing of 4536d6f7
- **Tests:** `TestHAProxyFollowsDNSAndOutlastsItsFailure` in `test/loadbalancer`
- **Changelog:** The example HAProxy configuration follows changes in DNS, and starts although a name has no address.
- **Upgrade step:** Add the `resolvers` section and the `default-server resolvers` line of `deploy/haproxy.cfg` to your copy. Give each server its full DNS name or an IP address.
- **Cost:** HAProxy's own lookups ignore `/etc/hosts` and search domains, so a server with such a name is removed after 30 s.

## Symptom

After the routers' machines were replaced, every client got 503. With one backup's name missing, HAProxy did not start.

## Cause

The file had no `resolvers` section, and the default `init-addr` makes a failed lookup fatal.

## Fix

It has both. A plain `resolvers` section would remove every server 30 s after the nameservers fail, so the three `hold` periods for failures are 24 days.
`hold nx` keeps its default, so that a name which DNS lacks shows at once, and not 24 days after a deployment.

## Verification

The test fails without `resolvers`, and without `hold timeout`. `reports/haproxy_keeps_resolved_addresses` passes, also with `--unresolved`.
