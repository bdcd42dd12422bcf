apiVersion: v2
name: regrid
description: A regrid cluster over three zones, with scheduled backups
version: 0.9.0
appVersion: 0.9.0
