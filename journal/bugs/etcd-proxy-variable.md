# Managed etcd follows `HTTPS_PROXY`

With `HTTPS_PROXY` set on nodes beyond loopback, the etcd members call each other through the proxy, and the cluster has no leader.

Status: fixed.

## Found by

The independent test of the guards and security.

## How it showed

`no_leader` for 75 s, and thousands of CONNECT requests at the proxy. Go exempts loopback, so no other test could show it.

## Cause

etcd inherited every variable but `ETCD_*`.

## Fix

It inherits no `*_PROXY` variable either, in any case. The gRPC, HTTP and S3 clients already ignored them.

## Cost

None.

## Tests

tests/cluster/test_managed_etcd.py::test_members_inherit_no_proxy_variable reads a running member's environment, and fails without the fix.
