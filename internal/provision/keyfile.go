package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/file/disk"
)

// GetKeyFilePath returns the path of the key file, which only a fleet whose keys are not imported has.
func GetKeyFilePath(directory string) string { return filepath.Join(directory, apikey.FileName) }

// ImportKeyFile passes the keys of the directory's key file, if it has one, to importKeys.
// It then renames the file and deletes the routers' copies, so that none is installed again.
func ImportKeyFile(directory string, importKeys func([]apikey.Key) error) error {
	return WithLock(directory, func() error {
		path := GetKeyFilePath(directory)
		keys, err := apikey.Load(path)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		description, err := LoadDescription(directory)
		if err != nil {
			return err
		}
		if err := description.checkDefaultKeyFiles(); err != nil {
			return err
		}
		if err := importKeys(keys); err != nil {
			return err
		}
		for _, router := range description.listRouters() {
			if err := os.RemoveAll(GetKeyFilePath(GetNodeDirectory(directory, router.Name))); err != nil {
				return err
			}
		}
		return os.Rename(path, path+".imported")
	})
}

// checkDefaultKeyFiles fails if an import of the fleet's key file could lock out the clients of another file.
func (d Description) checkDefaultKeyFiles() error {
	controls := d.listControls()
	for _, router := range d.listRouters() {
		if _, config, err := d.renderConfig(router, controls); err != nil {
			return err
		} else if path := config.Router.APIKeysFile; path != apikey.FileName {
			return fmt.Errorf("router %s reads its keys from %s: run `gulmora key import FILE...` with a copy of each key file in use", router.Name, path)
		}
	}
	return nil
}

func (d Description) listRouters() (routers []Node) {
	for _, entry := range d.Nodes {
		if entry.Role == core.RoleRouter {
			routers = append(routers, entry)
		}
	}
	return routers
}

func copyKeyFileToRouters(directory string, description Description) error {
	content, err := os.ReadFile(GetKeyFilePath(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, router := range description.listRouters() {
		if err == nil {
			err = disk.UpdateFile(GetKeyFilePath(GetNodeDirectory(directory, router.Name)), content, 0o644)
		}
	}
	return err
}
