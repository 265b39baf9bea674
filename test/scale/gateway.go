package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
)

// gatewayMember stands for all gateways in a measurement. A gateway has no downtime.
const gatewayMember = -2

// getGatewayAddress returns the address of this generator's gateway. Generators on one host get different ports.
func (m *machine) getGatewayAddress() string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(m.gatewayPort+m.index-len(m.addresses)))
}

// getLoadEndpoints returns the URLs to which this generator sends the load.
func (m *machine) getLoadEndpoints() []string {
	if m.gatewayPort != 0 {
		return []string{"http://" + m.getGatewayAddress()}
	}
	return m.getEndpoints(-1)
}

// startGateway starts this generator's gateway, which ends with this process. The run fails if it ends earlier.
func (m *machine) startGateway(ctx context.Context) {
	log := m.openLog("gateway.log")
	defer log.Close()
	process := m.newPlenumCommand("gateway", "--listen", m.getGatewayAddress(), "--nodes", strings.Join(m.getEndpoints(-1), ","))
	process.Stderr = log
	m.exitOnError(process.Start())
	go func() {
		m.exitOnError(errors.Join(fmt.Errorf("the gateway has ended; see %s", log.Name()), process.Wait()))
	}()
	m.waitForProbe(ctx, m.getGatewayAddress(), "/-/ready")
}
