// Package upgrades has only tests. They open the data directories, backups and cursors that each release saved,
// which are in testdata, and follow consumers through restores. All use the public API, as an app does.
package upgrades
