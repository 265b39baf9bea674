// Command delay gives the loopback interface a second, distant address, on kernels without netem.
//
// A connection to 127.0.9.1 reaches the same port of 127.0.0.1, and each of its packets is delayed by half of
// --round-trip. Unlike a TCP relay, that also delays handshakes, acknowledgments and congestion control. It changes
// routes, so run it as root in a network namespace of its own.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"
)

const (
	deviceName     = "delay0"
	distantAddress = "127.0.9.1"
	queueLength    = 32000
	// Offsets in an IPv4 header.
	sourceOffset, destinationOffset, headerSize = 12, 16, 20
)

type packet struct {
	data    []byte
	dueTime time.Time
}

func main() {
	roundTrip := flag.Duration("round-trip", 20*time.Millisecond, "round-trip time to "+distantAddress)
	mtu := flag.Int("mtu", 9000, "largest packet in bytes")
	flag.Parse()
	device, err := createDevice(*mtu)
	if err != nil {
		log.Fatalf("create the TUN device %s: %v", deviceName, err)
	}
	queue := make(chan packet, queueLength)
	go writePackets(device, queue)
	buffer := make([]byte, *mtu)
	for {
		size, err := unix.Read(device, buffer)
		if err != nil {
			log.Fatalf("read from %s: %v", deviceName, err)
		}
		if size < headerSize || buffer[0]>>4 != 4 {
			continue
		}
		// Swapping the addresses turns an outgoing packet into an incoming one, and changes no checksum.
		data := append([]byte(nil), buffer[:size]...)
		copy(data[sourceOffset:], buffer[destinationOffset:headerSize])
		copy(data[destinationOffset:], buffer[sourceOffset:destinationOffset])
		queue <- packet{data, time.Now().Add(*roundTrip / 2)}
	}
}

func createDevice(mtu int) (int, error) {
	device, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(device, unix.TUNSETIFF, request); err != nil {
		return 0, err
	}
	command := exec.Command("sh", "-ec", fmt.Sprintf(`echo 1 >/proc/sys/net/ipv4/conf/%[1]s/route_localnet
		ip link set %[1]s mtu %[2]d txqueuelen %[3]d up
		ip route add %[4]s dev %[1]s src 127.0.0.1 table local`, deviceName, mtu, queueLength, distantAddress))
	command.Stderr = os.Stderr
	return device, command.Run()
}

func writePackets(device int, queue <-chan packet) {
	for next := range queue {
		time.Sleep(time.Until(next.dueTime))
		if _, err := unix.Write(device, next.data); err != nil {
			log.Fatalf("write to %s: %v", deviceName, err)
		}
	}
}
