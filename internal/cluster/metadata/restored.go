package metadata

import "github.com/juniper-grid/sensorlog/internal/sys/vfs"

// ReadRestoredBackup returns Map.RestoredBackup of a data directory, or "" if that has no readable identity.
func ReadRestoredBackup(fileSystem vfs.FS, directory string) string {
	stored, err := loadIdentity(fileSystem, directory)
	if err != nil {
		return ""
	}
	return stored.clusterMap.RestoredBackup
}
