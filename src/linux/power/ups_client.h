// Clients for the network protocols of NUT (RFC 9271) and apcupsd. Neither needs a login to read.
#pragma once

#include <map>
#include <string>

#include "env/power_supply.h"

namespace floe {

struct UpsAddress {
  enum class Protocol : uint8_t { kNut, kApcupsd };

  Protocol protocol = Protocol::kNut;
  std::string host;
  uint16_t port = 0;
  std::string name;  ///< For NUT.
};

/// Parses nut://HOST[:PORT]/NAME or apcupsd://HOST[:PORT].
Result<UpsAddress> parse_ups_url(const std::string& url);

/// Opens a connection, reads the state and closes it. Blocks for at most `timeout`, and the time to resolve the host.
Result<UpsReading> query_ups(const std::string& url, Duration timeout);

using UpsVariables = std::map<std::string, std::string, std::less<>>;

// These fail if the server has no current data from its UPS.
Result<UpsReading> interpret_nut_variables(const UpsVariables& variables);
Result<UpsReading> interpret_apcupsd_variables(const UpsVariables& variables);

}  // namespace floe
