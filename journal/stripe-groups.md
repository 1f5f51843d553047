# Stripe groups and the reported tolerance

## Problem

- Groups were ranges of identifiers, which usually follow racks. Losing 45 neighbours of 1,000 servers destroyed a group's data.
- Each node read `max.fault.tolerance` from its own file, so one wrong file wrote weaker stripes.
- The reported tolerance counted only segments. Once repair had moved everything onto two of three servers, `status` said that one more could fail,
  although that would end the majority.

## Groups

| Option | Assessment |
|---|---|
| Order the ring by a hash of the identifier | No metadata, but every added server shifts all boundaries, and zones are balanced only on average |
| `N / width` disjoint groups, and spare servers | Of 100 servers, 36 would store nothing |
| **`ceil(N / width)` full groups that overlap, in the metadata** | Every server stores. A server in two groups marks the place that a new one takes |

An added group draws its members from all servers. Filled with the newest ones, it would be a range of identifiers again. That is the one
membership change in 64 that moves other servers.

**Wrong guess:** that this was enough. New servers all took the shared places of the last group, and a cluster that grew from 5 to 1,000 in
identifier order had a group with over 44 members within 450 adjacent identifiers. They now choose a random group.

## One tolerance

A command to set the value would leave the node setting without effect after the bootstrap. The leader instead commits the highest setting of any server,
once a majority has registered. A wrong file can then only make stripes stronger, and `status` names it.

## Present tolerance

It is the lower of the segments' tolerance and the spare healthy voters. A disk fault shows only when something is written, so an idle server
writes and syncs one file each second. It publishes a failure in the metadata, from which every node computes its metric.
