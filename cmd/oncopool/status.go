package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/status"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/testbed/manifest"
)

func init() {
	command := &cobra.Command{
		Use: "status (--cluster DIR | --url URL)", Short: "Show each node's health, with the worst sites first", Args: cobra.NoArgs,
		Long: "Shows the network as one coordinator sees it. With --cluster it also asks every node for its readiness.\n\n" +
			"ROUND TRIP is to a site's nearest coordinator, and otherwise from the asked coordinator. Links from 200 ms are listed too.\n" +
			"HEARD is the share of answers to which a site replied in time, while it was not paused and its disk worked. A packet,\n" +
			"an abstention and a refusal for budget count alike, so the share does not show who holds a profile.\n" +
			"ESCALATIONS counts the answers that escalated for a coverage to which the missing or refusing site could have added.\n" +
			"Only an auditor's token shows it. Both cover the reachable coordinators, whose crash loses up to 10 minutes of counts.\n" +
			"A site reports BACKUP AGE and RELEASE while it is online.",
	}
	connection := addConnectionFlags(command)
	isJSON := command.Flags().Bool("json", false, "print JSON")
	isCheck := command.Flags().Bool("check", false, "exit with status 1 if any node is unhealthy, or if queries fail")
	command.RunE = func(command *cobra.Command, _ []string) error {
		apiClient, err := connection.newClient(auth.RoleAuditor)
		if err != nil {
			return err
		}
		// The nodes of a local cluster can be listed even if no coordinator answers.
		view, viewError := apiClient.GetStatus(command.Context())
		if viewError != nil {
			if connection.clusterDirectory == "" {
				return viewError
			}
			view = &client.NetworkStatus{}
		}
		rows := status.ListRows(view)
		if connection.clusterDirectory != "" {
			cluster, err := manifest.Read(connection.clusterDirectory)
			if err != nil {
				return err
			}
			nodes := make([]status.Node, len(cluster.Nodes))
			for index, node := range cluster.Nodes {
				nodes[index] = status.Node{Name: node.Name, Role: node.Role, Region: node.Region, AdminURL: node.AdminURL}
			}
			rows = status.AddReadiness(command.Context(), rows, nodes)
		}
		if *isJSON {
			err = json.NewEncoder(command.OutOrStdout()).Encode(map[string]any{
				"nodes": rows, "problem": view.Problem, "coordinator": view.Coordinator, "slow_links": view.SlowLinks,
				"definition": view.Definition, "next_definition": view.NextDefinition,
			})
		} else {
			fmt.Fprint(command.OutOrStdout(), status.DescribeDefinition(view))
			err = status.WriteTable(command.OutOrStdout(), rows, view.SlowLinks, time.Now())
		}
		if count := status.CountProblems(rows); err == nil && *isCheck && count > 0 {
			err = fmt.Errorf("%d of %d nodes are unhealthy", count, len(rows))
		}
		if view.Problem != "" && *isCheck {
			err = errors.Join(errors.New(view.Problem), err)
		} else if view.Problem != "" {
			command.PrintErrln("Warning:", view.Problem)
		}
		return errors.Join(viewError, err)
	}
	rootCommand.AddCommand(command)
}
