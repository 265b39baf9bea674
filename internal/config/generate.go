package config

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

const (
	// DefaultPort is the S3 port of a member that names none.
	DefaultPort = 9000
	// PeerPortOffset and AdminPortOffset are added to a generated node's S3 port.
	PeerPortOffset, AdminPortOffset = 100, 200
	// EnvironmentFileName is the name of the generated file of client variables.
	EnvironmentFileName = "env"
)

// Member is a node to generate a configuration for. Port is its S3 port.
type Member struct {
	Name, Host string
	Port       int
}

// ParseMember parses NAME=HOST[:PORT].
func ParseMember(text string) (Member, error) {
	name, address, _ := strings.Cut(text, "=")
	member := Member{Name: name, Host: strings.Trim(address, "[]"), Port: DefaultPort}
	var err error
	if host, port, splitError := net.SplitHostPort(address); splitError == nil {
		member.Host = host
		member.Port, err = strconv.Atoi(port)
	}
	if err != nil || member.Host == "" {
		return Member{}, fmt.Errorf("node %q: expected NAME=HOST[:PORT]", text)
	}
	return member, nil
}

// GetEndpoint returns the member's S3 URL.
func (m Member) GetEndpoint() string { return "http://" + joinAddress(m.Host, m.Port) }

func joinAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// Generate returns the configuration of each member of a new cluster, with fresh secrets.
func Generate(members []Member) ([]*Config, error) {
	cluster := Cluster{
		ID:                  strings.ToLower(rand.Text()),
		PeerSecret:          rand.Text() + rand.Text(),
		AdminToken:          rand.Text(),
		RootAccessKeyID:     "PL" + rand.Text()[:18],
		RootSecretAccessKey: (rand.Text() + rand.Text())[:40],
	}
	portOwners := map[string]string{}
	var configs []*Config
	for _, member := range members {
		if err := member.checkPort(); err != nil {
			return nil, err
		}
		for _, offset := range []int{0, PeerPortOffset, AdminPortOffset} {
			address := joinAddress(member.Host, member.Port+offset)
			if owner, exists := portOwners[address]; exists {
				return nil, fmt.Errorf("nodes %q and %q both need %s", owner, member.Name, address)
			}
			portOwners[address] = member.Name
		}
		config := getDefaults()
		config.Name, config.Cluster, config.Members = member.Name, cluster, map[string]string{}
		for _, peer := range members {
			if _, exists := config.Members[peer.Name]; exists {
				return nil, fmt.Errorf("node name %q is used twice", peer.Name)
			}
			config.Members[peer.Name] = joinAddress(peer.Host, peer.Port+PeerPortOffset)
		}
		config.setListeners(member)
		if invalid := config.validate(); invalid != nil {
			return nil, invalid
		}
		configs = append(configs, config)
	}
	return configs, nil
}

// WriteCluster writes directory/NAME/plenum.toml for each member, and then
// directory/env. It overwrites nothing, because lost secrets cannot be recovered.
func WriteCluster(directory string, members []Member, configs []*Config) error {
	environmentPath := filepath.Join(directory, EnvironmentFileName)
	paths := []string{environmentPath}
	var endpoints []string
	for _, member := range members {
		if member.Name == EnvironmentFileName {
			return fmt.Errorf("node name %q is reserved for %s", member.Name, environmentPath)
		}
		paths = append(paths, filepath.Join(directory, member.Name, FileName))
		endpoints = append(endpoints, member.GetEndpoint())
	}
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s already exists: choose another directory", path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for index, path := range paths[1:] {
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		if err := configs[index].Write(path); err != nil {
			return err
		}
	}
	first := configs[0]
	environment := fmt.Sprintf("export AWS_ACCESS_KEY_ID=%s\nexport AWS_SECRET_ACCESS_KEY=%s\nexport AWS_REGION=%s\n"+
		"export AWS_ENDPOINT_URL=%s\nexport PLENUM_ENDPOINTS=%s\n",
		first.Cluster.RootAccessKeyID, first.Cluster.RootSecretAccessKey, first.S3.Region, endpoints[0], strings.Join(endpoints, ","))
	return os.WriteFile(environmentPath, []byte(environment), 0o600)
}
