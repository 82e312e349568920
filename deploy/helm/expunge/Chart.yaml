apiVersion: v2
name: expunge
description: Classifiers that forget a user's records exactly, without stopping predictions.
version: 0.9.0
appVersion: 0.9.0
