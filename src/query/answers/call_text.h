// Peers, pools and failing calls in plain words.
#pragma once

#include <string>

#include "analysis/explain/failures.h"
#include "analysis/explain/narrow.h"

namespace stitch {

std::string Quoted(std::string_view operation);

inline bool IsDns(std::string_view address) { return address.ends_with(":53"); }

// "fraud on fraud-1 (10.9.0.20:8000)", or the address alone if no traced server is known there.
std::string PeerText(std::string_view address, const Server& server);

std::string PlacesText(const Pool& pool);  // "50 connections to store"
// "GET /verify holds 95% of them, for 450 ms a request, was 9 ms". Empty if that is not known.
std::string OccupantText(const Pool& pool, std::string_view places);

// How to learn what an operation is. Empty if its name says that.
std::string NamingHint(std::string_view operation);
// `text` tells of the cause without its operation.
std::string WithOperation(const Cause& cause, const std::string& text);

// "connections to fraud (10.9.0.20:8000) are refused"
std::string Describe(const Culprit& culprit);

}  // namespace stitch
