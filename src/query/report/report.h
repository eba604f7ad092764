// Answers as text for a terminal. Each function takes one line of the question's JSON, whose names
// are already printable.
#pragma once

#include <span>
#include <string>
#include <string_view>

namespace stitch {

std::string WhyText(std::string_view line);
std::string ShowText(std::string_view line);
std::string AuditText(std::string_view line);
std::string StatusText(std::string_view line);

// These take all lines.
std::string ProfileText(std::span<const std::string> lines);
std::string ServicesText(std::span<const std::string> lines);
std::string QueuesText(std::span<const std::string> lines);

// Of an audit.
bool Balances(std::string_view line);

// A list's rows have fixed widths, so they can be printed as they come.
inline constexpr std::string_view kRequestsHeading =
    "ID                        START                       LATENCY  HOPS  MOSTLY\n";
std::string RequestRow(std::string_view brief_line);
inline constexpr std::string_view kWindowsHeading =
    "START                     STATE        REQUESTS       P50       P99  DIGEST\n";
std::string WindowRow(std::string_view line);
inline constexpr std::string_view kIncidentsHeading =
    "BEGAN                     ENDED                     STATE     ENTRY: VERDICT\n";
std::string IncidentRow(std::string_view line);

}  // namespace stitch
